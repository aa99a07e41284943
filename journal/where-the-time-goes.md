# Where the time goes when 58 camps return

## The question for more machines

One machine can't give 116 camp replicas a core each beside five voters of eight, and the only run that did so lost its offices' load at the failover.
With that load going on, how long does the return take, which phase takes the time, and what are the machines doing meanwhile?
