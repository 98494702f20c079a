# Samples in a subfolder of `benign/` are ignored in silence

Ids: verdict-38, tools-27. Fixed.

**Who found it.** Two independent tests, of the sandbox and of the tools.

**How it showed.** Such a sample taught the build nothing, so its harmless fault was signed.

**Cause.** Only the files directly in `benign/` were listed.

**Fix.** Subfolders are listed too.

**Test.** `a_raw_request_and_a_benign_sample_reach_every_port`, whose sample lies in a subfolder.
