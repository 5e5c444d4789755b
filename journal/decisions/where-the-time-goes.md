# Where the time goes

## The questions for borrowed machines

1. On 32 idle cores, where does the reference campaign's time go, and why is it later at the target than 0.4.0? The development machine's cores are shared, and 240 real sites need 22. One machine of 32 cores answers this.
2. Which files of `scenarios/faults/` break a promise with 240 real sites in real time? Each needs 32 cores for 3 to 10 minutes.
3. What sets the p99, the failover and the slowest tenth's share at 1,000 real sites? That needs about 100 cores.
