# A site that missed a whole study got no model

**Found by:** an independent tester of the trainers (a model), and an independent tester who checked recorded histories (a model).

**How it showed:** `export-model` said for good that the site had not trained for the study.

**Cause:** A study's end was ignored unless a training had created the study's record.

**Fix:** A site records the end if it is in the study's dataset and its policy allows the study.

**Cost:** A site that joins, or has lost its disk, trains the winners of all such earlier studies in idle slots.

**Test:** `test_a_site_that_missed_the_whole_study_trains_the_winner`.
