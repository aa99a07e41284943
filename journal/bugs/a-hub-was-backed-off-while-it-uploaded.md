# A laptop that was the hub was backed off while it uploaded at full speed

settle-5. A laptop is excused for waiting writes only while commits pour in. Those were measured by their ids and results, so long writes with short results, such as cancels with notes, counted for almost nothing.

Now the waiting writes that a commit settles count with it, for the parent and not for the source. A thief gains nothing, since he could already get long results by booking with long notes. `sim.TestACampKeepsALaptopAsItsHubWhileThatUploads` shows it.

In simulated time on `thin`, a backlog of 2.3 MB took 81 s, in which four laptops sent 4.0 MB. Now it takes 50 s, and one sends 2.3.
