# A trainer got an integer where its policy allows only floats

**Found by** an independent tester of the kits (a model).

**How it showed.** A study's choice `1` passed a policy's float range or choice `1.0`, and the trainer got an `int`.

**Cause.** The policy compares numbers by value, and the trainer got the study's own value.

**Fix.** The site converts it to the policy's type when it calls the trainer. Checkpoints keep the study's value.

**Rejected.** Refusing it: sites would decline running studies with choices such as `[0, 0.01]`.

**Cost.** The recommendation shows `1` where the trainer got `1.0`.

**Test.** `test_a_trainer_gets_a_number_in_the_type_of_its_policy`.
