# Regular expressions with long repeats

**The problem.** `[\w.+-]{1,64}@[\w-]{1,63}(\.[\w-]{1,63}){1,8}` is how people find e-mail addresses. It was refused. `\w` is Unicode's, 770 ranges of characters and 11 kB of automaton, and the pattern has it 631 times, against a limit of 1 MiB.
In SQL, whose limit is 10 MiB, such a pattern crawled: its size made every line count as a long text, for which a lazy DFA is built afresh.

| option | |
|---|---|
| Raise the limit | 7 MB and 35 ms for each compilation (computed), on every node, and the DFA's cache thrashes |
| Make `\w` ASCII | Changes answers: `zoë` |
| An ASCII automaton for ASCII lines, and the large one for others | The large one must still be built, for one `é` |
| Count in a backtracker | A second engine, with a worst case of its own |
| **Shrink the alphabet** | Chosen. Only this was built |

A pattern tells few kinds of character apart. Beyond ASCII, that one knows those of words and the others. So each kind gets one stand-in, classes keep only ASCII and the stand-ins, and a line that is not ASCII is respelled before it is searched
(`kernels/src/alphabet.rs`). A class then has about seven ranges.

- **A stand-in is a character, not a byte.** My first design mapped each kind to a byte above 127. Then `\b` no longer knows a letter, and a group's place in the line is lost. A real character of the same kind and the same length in UTF-8 keeps both, and the library is used as it is.
- **It is used only where it pays**, from 4,000 ranges, which is six `\w`. A pattern that tells over 32 kinds apart is compiled as before.

A property test holds shrunken patterns to the same groups, at the same bytes, as whole ones.

## Outside the scans

At first only the scans shrank patterns. The known issue named `regexp_replace`, but everything that a worker evaluates compiled the pattern as written: `regexp_match`, `substring`, `regexp_count`, `regexp_instr`, and `~` among a statement's outputs.
The alphabet now lives in `kernels`, which the dialect may use. DataFusion takes a pattern only as text.

| option | |
|---|---|
| Write our own `regexp_like`, `regexp_count` and `regexp_instr` | Not built: three more functions whose corners must match |
| Print the shrunken syntax tree | Not built: an answer would rest on the library's printer keeping every nested repetition's meaning |
| **Intersect each class in the pattern's own text,** as in `[\w&&[\x00-\x7fª…]]` | Chosen. Flags and groups stay as written, and the same property test covers it |

The rewrite comes after the scans have taken their filters, or it would stop their pushdown. My first version rewrote only the plan, and so missed the expressions that had been folded into its leaves. `regexp_replace` and `regexp_match` shrink any pattern. The others shrink only a constant one.
None shrinks a pattern of over 4 KiB: with 30,000 `\w` written out, shrinking it exhausted a worker of 256 MiB.
