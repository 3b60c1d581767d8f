// The executable file of rackpool-executor, for executor_launcher.cc.
asm(".pushsection .rodata\n"
    ".globl rackpool_executor_begin, rackpool_executor_end\n"
    ".hidden rackpool_executor_begin, rackpool_executor_end\n"
    "rackpool_executor_begin:\n"
    ".incbin \"" RACKPOOL_EXECUTOR_FILE
    "\"\n"
    "rackpool_executor_end:\n"
    ".popsection");
