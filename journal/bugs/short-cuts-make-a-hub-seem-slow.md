# Cuts that are too short to be noticed make a hub seem slow

settle-14. **Mended** by [judging a hub against a rival path](../any-working-path.md). What follows is how it stood. A camp on `thin` has no server and 1.8 MB to fetch, and its link is up for 2.5 s and down for 7 s, ten times. When the link stays up, three laptops fetch the rest at once.
With three seeds the camp then settled in 71, 30 and 88 s. Nothing is lost or wrong. It was the only one of 96 patterns to fail, and eight more near it passed with the same three seeds.

The hub takes 8 s to notice a cut, so it reports none, and [nothing is excused](a-flapping-link-made-every-laptop-a-hub.md). It brings 232 KB in 20 s, where a laptop must bring 256 KiB, so its neighbours back off from it, and then from the next.

We have not tried to mend it. A lower bar would only move the pattern, and would make it cheaper for a thief to hold writes back.

`sim.TestACampKeepsItsHubThroughCutsThatAreTooShortToNotice` is expected to fail.
