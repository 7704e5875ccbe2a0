# Filters depended on how accents were typed

Status: fixed.

Found by the tester of the office's commands, and as [documents-16](documents-16-filters-and-accents.md) by
the tester of documents. `eq` missed a partly composed string, `starts A` found one Ålesund of two, and a count
gave two groups that looked the same.

Strings were indexed as typed, and a filter tried three spellings of its own value. That cannot cover a mixed
spelling, a range or a count. Fields are now indexed and compared composed. The indexes' digest has a version,
so existing ones are made again at the next query.

Document names stay as they are stored, since rows take their names from that index. New names are composed
anyway, and the filter still tries each spelling for those of older versions.

Cost: each index is rebuilt once, and each string is checked for its form when it is indexed.

Test: `QueryTest.aFieldIsOneValueHoweverItsAccentsWereTyped`.
