# The changelog, the link check and third-party notices

## The changelog

It had grown to 61 KB, most of it one item per fixed bug, with the upgrade steps scattered among them. `journal/bugs` already describes those bugs. It now has
features and upgrade steps only, each with a link to the page that holds the rule. The facts that no page had, such as the width of `_primary_term` and the
`Host` check, moved to the manual first. Fixes that only made an answer equal OpenSearch's were dropped. The former text is in the history before this file.

## Dead links

| Option | Result |
|---|---|
| lychee, or remark-validate-links | Not tried. Either is one more program to install, and the runner skips a check whose program is missing |
| 50 lines of Python in the runner (chosen) | Always runs, and needs no network. It knows only inline links, `#` headings and GitHub's rule for anchors, which is all that the manual uses |

It checks the root pages, `docs/` and the journal's index. Other journal entries describe their own time, so a renamed heading should not fail them. Its first run found no dead link.

## Third-party notices

`license-maven-plugin` lists each runtime dependency with the licenses that its POM declares. Its goal `download-licenses` would add the texts, but fetches each from its
author's site, which would make a release depend on dozens of hosts. The jars are shipped unmodified, with whatever license files they contain, and about 110 of the 248 contain none.
The list does not name code that a library bundles, such as zstd in `zstd-jni` or the relocated classes of `ratis-thirdparty-misc`.

An anchored pattern in `excludedGroups` did not match this project's own modules, and they failed the check for a missing license. The plain group id works.
