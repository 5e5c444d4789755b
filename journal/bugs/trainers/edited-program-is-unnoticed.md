# An edited program, or a module below `PROJECT_HOME`, scored a pinned study

**Found by:** a tester of the log of executed files (a model).

**How it showed:** On 4 real sites, a pinned study released 0.25 after 0.90, without an alarm. The command was a Python script without a suffix outside the policy's directory,
so all such programs had one version. In the second case, the trainer imported a module from the directory in `PROJECT_HOME`.

**Cause:** The scan took each Python program without other files for an installer's console script, whose text it omits, and the log had only files that end in `.py`.
Every variable that ends in `_HOME` counted as a library's cache.

**Fix:** A console script is recognized by its lines, and any other program is covered, with the modules beside it. The log has the main script under any name. Only the `_HOME` variables of known libraries name caches.

**Cost:** Such a program's version changes. Code that another library downloads to its own `_HOME` must be listed in `site_files`.

**Wrong guess:** A first rule took a script that ends in `sys.exit(main())` and defines nothing for a console script. That omitted the statements before the call.

**Tests:** `test_a_python_program_on_the_path_is_covered`, `test_a_script_without_a_suffix_that_the_scan_misses_is_refused`, `test_a_project_s_home_is_no_cache`.
