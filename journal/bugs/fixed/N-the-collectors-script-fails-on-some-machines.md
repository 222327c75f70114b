# N: The Collector's script fails with many links, without a locale, or with an old Bash on a full disk

- **State:** fixed
- **Found by:** a tester of the fix of [a file and its link](N-the-collector-reads-a-file-and-its-link.md)
- **Test:** `go::collector::rotation::more_links_are_excluded_than_a_variable_can_name` and `a_link_is_excluded_though_its_file_is_hidden_or_its_name_is_not_ascii`; `go::collector::outages::the_script_needs_no_temporary_file`. All fail with the script of 2f5d12da

## How it showed
With 1,000 links of long names, the script ended with "Argument list too long". Without a UTF-8 locale, a link named `café.log` gave 12 rows for 6 lines. With a full `/tmp`, and `BASH_COMPAT=50` for Bash 5.0, it started nothing. The script of 831e09a had none of these faults.

## Cause
The exclusions were in one exported variable, which Linux limits to 128 KiB. Names had to be printable in the caller's locale, and hidden files were not looked at. Bash up to 5.0 puts every here-string in a file.

## Fix
A long list goes through a pipe. Names are judged in `C.UTF-8`, hidden ones included. There is no here-string.

## Limits
A link is still not excluded if its name or its file's is not printable UTF-8. A SIGHUP to the Collector itself makes it forget a list that came through the pipe.
