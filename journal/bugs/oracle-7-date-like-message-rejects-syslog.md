# oracle-7: with the manual's template, one syslog message that looks like a date makes a generation refuse all other messages

Status: fixed

- **Found by** a model tester of searches, mappings and clients.
- **Kind.** Lost events, which the cluster refuses and rsyslog does not retry. Trigger: plain use.
- **Promise.** The deployment steps work as written.
- **How it shows.** rsyslog ran with the configuration of docs/deployment.md, without TLS. The first message after a rollover was `2027-01-09`. The next
  100 got 400 with `failed to parse field [message] of type [date]` and went to `errorFile`. The template has no policy, so that lasts until a
  manual rollover. The script sends events of the same shape without rsyslog. Release 034bf420 has it too.
- **Cause.** The manual's template has no mappings, so date detection decides the type of `message` in each generation. The detection itself follows OpenSearch.
- **Fix.** The manual's template, which the script reads, maps `message` as `text` and `host` as `keyword`.
- **Cost.** None. An existing deployment must put the new template itself.
- **Script.** `system-tests/cases/writes/oracle_7_date_like_message_rejects_syslog.py`
