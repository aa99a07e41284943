# `--wait` ended with 0 though nothing was final

clients-13, cli-2. A second `import --wait` in a cut-off camp found the tentative fleet as the file had it, and exited with 0. Beside it (cli-2), `import --wait` looked only at the last row's final result, and `show RESOURCE --wait` didn't wait.

With `--wait`, a row whose resource is tentative now gets a write. Once the last write is final, the batches are sent again under their ids, which gives every row's result. `show` waits for a resource too.

`TestWaitEndsWellOnlyIfAllIsFinal` and `TestImportTellsOfAnEarlierRowThatIsRejectedAtCommit` show it. Such an import sends its file twice.
