# undelete-8: an alias counts documents twice when it has an index and its restored copy

Status: fixed

- **Found by** the author of undelete, as a known gap. Kind: wrong answer.
- **How it showed.** Home deleted and restored an index, while the promoted east wrote to the original. The merge kept both, the restored one as
  `NAME-recovered-...`, and each brought its aliases. A restore beside the original, or a second one, did the same without a fault.
- **Cause.** Nothing compared the source UUIDs of an alias's members.
- **Fix.** A restore skips an alias that has a copy. A merge, and the end of a pending deletion, leave one copy in each alias (`IndexCopies`).
- **Rejected.** Skipping the second copy when an alias is resolved would hide it from `_delete_by_query` and from tokens, while `GET /_alias` lists it.
  Refusing the member at its adoption empties the alias if the other copy's pending deletion then takes effect.
- **Cost.** The alias lacks the writes that only the other copy has, as the index's name does. While a deletion is pending, it can have both copies.
- **Test.** `RestoresTest.mergeLeavesOneCopyInAnAlias`, `streamAdoptsNoSecondCopyOfAGeneration` and `secondRestoreStaysOutOfTheAliasesOfTheFirst`
