# A traceback's exception type could quote a record

**Found by:** a tester of the fix for tracebacks (a model), who passed 22 real Python outputs to the extraction.

**How it showed:** A line such as `Virtanen.nii.error` after the frames was kept as the exception's type, as was a class whose module has a record's name.

**Cause:** Only the last component of a qualified name was checked.

**Fix:** The module is dropped unless the frames' sources or paths have each of its words.

**Cost:** A library's exception that C code raises can lose its module.

**Still open:** A frame's path is kept if that Python file exists. A trainer that executes a file in a record's own directory shows that directory's name to the administrator who reviews the traceback.

**Tests:** `test_a_traceback_of_python_quotes_no_record`, `test_output_in_the_form_of_a_traceback_is_omitted`, and the expected failure `test_a_frame_s_path_quotes_no_record`.
