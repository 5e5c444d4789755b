# Choosing the tutorial's model

The tutorial must beat a real classifier's defaults on every run, though each released mean has noise of
about 0.03. The gain must therefore be far above 0.03.

scikit-learn's `MLPClassifier` with default settings reaches 0.395 on held-out images after 27 epochs,
because 60 to 150 training images are one batch an epoch. Good settings reach about 0.83. After its own
default of 200 epochs it reaches 0.838, so tuning gains training time and not accuracy. The tutorial prints
both figures. The first rung has 3 epochs: after one, even good settings scored only 0.25 to 0.36.

The test requires 0.495. In 42 in-process repetitions of the study (real proposer, scheduler and trainer;
fresh noise; random cohorts of 6 to 8; a throwaway script), the recommended settings scored 0.750 at worst,
0.82 in the median and 0.843 at best. Five runs with real processes gave 0.791 to 0.826.

With 45 trials the test took 104 s on two cores that other jobs were also using, and 144 CPU-seconds in
another run. With 36 it took 53 s unpinned and 98 s on two shared cores, for 122 to 146 CPU-seconds, at
load averages of 70 to 220.
