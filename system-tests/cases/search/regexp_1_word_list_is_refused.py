#!/usr/bin/env python3
"""A case-insensitive `regexp` that looks for one of 40 Cyrillic words, or for one of seven English ones, gets 400.

Promise: `regexp` works and answers as in OpenSearch. Expected: 200 with one hit, as on 0.4.0.
--control uses five words.
"""
from scenarios import IS_CONTROL, run_case

from common import Cluster, call_api, send_request

RUSSIAN_WORDS = ("задержка повреждение таможня отказ утеряно шторм забастовка авария поломка недостача возврат штраф пломба температура перегруз "
                 "простой досмотр карантин кража пожар утечка ошибка отмена ремонт эвакуация "
                 "водитель груз документы жалоба заправка инспекция лимит маршрут накладная хранение цена чек экспорт ярлык блокировка").split()
ENGLISH_WORDS = "error timeout refused broken delayed missing damaged".split()


def check_answer(cluster: Cluster, home: int) -> tuple[bool, str]:
    call_api(home, "PUT", "/orders", {"mappings": {"properties": {"note": {"type": "keyword"}}}})
    call_api(home, "PUT", "/orders/_doc/1?refresh=true", {"note": "задержка Error"})
    word_count = 5 if IS_CONTROL else None
    results = []
    for pattern in (f".*({'|'.join(RUSSIAN_WORDS[:word_count])}).*", "|".join(f".*{word}.*" for word in ENGLISH_WORDS[:word_count])):
        status, response = send_request(home, "POST", "/orders/_count", {"query": {"regexp": {"note": {"value": pattern, "case_insensitive": True}}}})
        results.append((status, response.get("count") or response.get("error", {}).get("reason")))
    return results != [(200, 1)] * 2, f"the counts got {results}"


run_case(check_answer, region_count=1)
