# files-21: a spreadsheet's "Unicode Text" is refused

**Found** by the tester of users' files. UTF-16 with a byte order mark is refused whole, with the advice to save it as "CSV UTF-8". Nothing is lost or misread.

**Left as it is.** The fix would choose a decoder by the file's first bytes and fall back to UTF-8. The project decodes with one library call, with no detection or fallback, and the message names the cause. The script stays in `known-bugs/files`.
