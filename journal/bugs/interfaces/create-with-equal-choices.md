# `create` accepted another definition under a used name

**Found by** an independent tester of the clients (a model).

**How it showed.** The choices `[1.0, 0.5]` after `[1, 0.5]`, or `[true, false]` after `[1, 0]`, returned the old study.

**Cause.** The definitions were compared with `==`. That also confused such choices in `when`, `enqueued` and `baseline`.

**Fix.** `StudySpec.is_same_definition` also compares the choices' types, and the codes of all that refers to them. `low = 0` still equals
`low = 0.0`.

**Cost.** A repeated `create` parses both search spaces.

**Test.** `test_create_refuses_a_choice_of_another_type`.
