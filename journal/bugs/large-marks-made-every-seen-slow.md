# Large made-up marks made each later seen slow at every replica

ceilings-2. Notices lie in pages of 64 ids, and each change copied its page. A crew's made-up marks of 4 KB each made pages of 200 KB, and one `seen` of 250 small marks among them then took 10 ms to apply.
The rules counted a fortieth of that, and every replica pays it under its lock, so one batch could hold them all up for over a minute.

Notices of more than 256 bytes now lie beside their page's rows, so a change copies 17 KB at most. `TestAMarkCostsNoMoreBesideLargeOnes` shows it. The checkpoint has a new version.
A crew can still leave a notice under any id that it makes up. That grows with the bytes that it sends, as its writes do.
