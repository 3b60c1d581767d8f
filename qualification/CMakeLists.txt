# The programs that qualify a rack: `rackpool torture` and `rackpool replay`.

add_compile_definitions(_GLIBCXX_ASSERTIONS)
rackpool_add_subdirectories(.)
