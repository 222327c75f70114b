# N: Ten unchanged saves push out a document's earlier versions

- **State:** fixed
- **Test:** `library::tests::the_last_ten_versions_stay_however_often_each_is_saved`
- **Caused by a fix:** AL18

## How it showed
A second reader found it. Ten runs of `stratum apply` leave ten equal revisions, which breaks J131.

## Cause
Every save takes a revision, so that a held PUT cannot take it later, and only the last ten stayed.

## Fix
The last ten revisions stay, and so do the last ten that differ. Deleting repeats among the last ten was turned down: a paused writer tells by those numbers whether its save counted.

## Cost
Up to 19 objects for a document, and a GET for each at a save, once it has over ten. A save on a node of 0.2 still keeps only ten.

## Checks
The test replaces one that was expected to fail on e4404e80, and demands more. It was not itself run without the fix.
