# One message of a stolen camp server cut another camp off for good

security-7. A camp server took another's word on addresses as fact. A stolen one misplaced every voter with the highest date, and gave their real addresses to made-up members, so that `join` was ignored too.
The lies were saved, and outlasted its revocation. It could do the same to laptops.

A camp server now takes another's word only as rumour, though it does try a voter's new address that it hears so. Laptops must go on believing servers, so for them there are *anchors*: the first address heard for each voter is saved,
is replaced only by a voter's word, and gets every second dial. A replica without a good way to the primary also dials all its seeds every 30 s, and a laptop takes the dates off its records when a replica's revocation becomes final.
To limit dates by the clock would not do, since a laptop may wake in 1970. A lie about a replica itself can no longer make its own date overflow.
The tests are in `replica/addresses_test.go`, from `TestAStolenServerHidesNoVoter` on.

It costs a new note on disk, which release 0.1.0 ignores, and half of a laptop's dials while an anchor is out of date. A camp that has heard of a voter's move only from another camp forgets it at a restart.
