# The mass returns of 0.4.0

## The questions for more machines

1. **Where do an urgent booking, a commit and an office's write wait when 58 real camps lose an office?** The stand-ins make no urgent bookings and apply nothing, and one machine has too few cores for more than a few real camps. One traced run on 64 machines is to tell.
2. **Do 58 camps settle in 30 s** on the release's code, in each of three runs on new seeds? What does a camp that stayed wait meanwhile?
3. **Do 991 replicas,** with 16 laptops and 8 cores in each camp? Do the requirements' 600, on the same machines?
4. **Do a thousand real trucks** meet their targets, now that [two causes](a-thousand-real-trucks.md) are mended?
