# regexp-1: a regular expression with a list of words gets 400

Status: fixed

- **Found by** a model tester of the fixes of searches, on real processes. Kind: a refused ordinary request, in plain use. The fix of [dependency-1](dependency-1-short-regexp-exhausts-heap.md) caused it.
- **How it shows.** `.*(w1|...|w40).*` with Russian words and `case_insensitive` gets 400. So do 80 random Cyrillic words without it, 60 Chinese words, and seven English alternatives `.*word.*` with `case_insensitive`. Release 0.4.0 and OpenSearch answered each within 0.8 s. The case-sensitive ones fail in `terms.include` too.
- **Cause.** `AutomatonBuilder.compile` estimates four UTF-8 states per non-ASCII transition, times up to 256 classes. `include` builds no such table, but gets the same check. The English patterns fail at the lowered work limit of `determinize`.
- **Same mistake.** An intersection was charged the product of its operands' transitions, which refused one word list without another.
- **Fix.** `AutomatonProducts` determinizes and intersects, and counts the states and transitions that it really builds. Only a query checks the table, and above the estimate it measures the UTF-8 automaton.
- **Rejected.** Keeping Lucene's work limit while there are few classes. With 256 classes, it permits 12 million transitions.
- **Cost.** A pattern above the estimate is converted to UTF-8 twice, which doubles its time. Of 354 generated word lists and counted repetitions in five alphabets, the same ones are accepted as on 0.4.0.
- **Tests.** `RegularExpressionsTest`, and `system-tests/cases/search/regexp_1_word_list_is_refused.py`.
