# A thousand real lone replicas

## The question for more machines

Twelve cores are full at 40 to 60 real lone replicas, so one machine can run a thousand only as [stand-ins](a-thousand-sites.md), which apply nothing and have no clients.
With real ones, how long does a truck wait for a final result, how soon does it have them again when the primary is killed, and how long does a return of all take?
A truck takes a tenth of a core at 3,000 writes a second, so the smallest cluster that can tell has some 300 cores.
