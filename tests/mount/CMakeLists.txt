find_package(ZLIB REQUIRED)
rackpool_add_test_program(mount_test rackpool_mount PkgConfig::image_formats ZLIB::ZLIB)
target_sources(mount_test PRIVATE ../image/layer_builder.cc)
