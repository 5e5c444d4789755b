# A traceback without its message quoted a record

**Found by:** a tester (a model), as bug 154.

**How it showed:** `ast.literal_eval` of a malformed CSV cell put a patient's name and diagnosis into the shared traceback. After `struct.error`, the second line of the message was sent as the exception's type.

**Cause:** The agent took any output line that had the form of a frame, a source line or a type for one. A `SyntaxError` prints the parsed text in that form, and so can a template, a message or another thread.

**Fix:** Form no longer suffices. A frame must name a Python file on this machine that defines its function, and its source line must equal that file's. The type is the first candidate after the frames, and must be
built in, be defined or raised in those files, or be a dotted name that ends in `Error`, `error` or `Exception`. Any other counts as part of the message. So does a cause other than the exit status,
since it can have a count of records or a checkpoint's file name. Failures that 0.5.0 stored are filtered again when they are read.

**Rejected** on paper: two more regular expressions, which leave the kind; and a structured traceback from the runner, which commands do not have.

**Cost:** Frames inside a container, and Cython's, are omitted. A Python file that holds records is still code to the agent, so the administrator must still read what it shares.

**Tests:** `tests/site/test_tracebacks.py`. Its frames named a file that did not exist, and now name a real one.

## A Python file that belongs to a record

A later tester (a model) showed that a frame names a record's directory if the trainer executes a file there. That file's name, source lines and exception classes leak alike, as does the path of a link.
Now only the files of the trainer's version and installed libraries confirm a frame, under their resolved paths. The others appear only with `--with-messages`.
That also hides the frames of `site_files`, and the trainer's own frames in a failure that 0.5.0 stored. Shortening paths to the file's name lost, since that name can be the record's.
The tests are `test_a_frame_s_path_quotes_no_record` and `test_a_file_of_a_record_adds_nothing_to_a_traceback`.
