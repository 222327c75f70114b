<!-- server.py fills in the names in braces. -->
<clickhouse>
    <timezone>UTC</timezone>
    <max_server_memory_usage>{memory}</max_server_memory_usage>
    <merges_mutations_memory_usage_soft_limit>{half_of_memory}</merges_mutations_memory_usage_soft_limit>

    <!-- chdb shrinks these pools for a laptop. These are a server's sizes. -->
    <background_pool_size>16</background_pool_size>
    <background_common_pool_size>8</background_common_pool_size>
    <background_schedule_pool_size>128</background_schedule_pool_size>

    <!-- A thread waits for each read from S3, so the defaults would cap reads in flight at a few hundred. -->
    <threadpool_remote_fs_reader_pool_size>1000</threadpool_remote_fs_reader_pool_size>
    <prefetch_threadpool_pool_size>1000</prefetch_threadpool_pool_size>
    <load_marks_threadpool_pool_size>200</load_marks_threadpool_pool_size>
    <threadpool_writer_pool_size>500</threadpool_writer_pool_size>
    <max_thread_pool_size>20000</max_thread_pool_size>
    <max_thread_pool_free_size>4000</max_thread_pool_free_size>
    <thread_pool_queue_size>20000</thread_pool_queue_size>

    <filesystem_caches_path>{cache_dir}/</filesystem_caches_path>
    <storage_configuration>
        <disks>
            <bucket>
                <type>s3</type>
                <endpoint>{endpoint}</endpoint>
                <region>{AWS_REGION}</region>
                <access_key_id>{AWS_ACCESS_KEY_ID}</access_key_id>
                <secret_access_key>{AWS_SECRET_ACCESS_KEY}</secret_access_key>
                <use_environment_credentials>0</use_environment_credentials>
            </bucket>
            <cached_bucket>
                <type>cache</type>
                <disk>bucket</disk>
                <path>bucket/</path>
                <max_size>{cache_size}</max_size>
                <cache_on_write_operations>1</cache_on_write_operations>
                <!-- The defaults, 32 MiB and 4 MiB, suit a cache of many gigabytes. -->
                <max_file_segment_size>4Mi</max_file_segment_size>
                <boundary_alignment>256Ki</boundary_alignment>
            </cached_bucket>
        </disks>
        <policies><s3><volumes><main><disk>{disk}</disk></main></volumes></s3></policies>
    </storage_configuration>

    <merge_tree>
        <storage_policy>s3</storage_policy>
        <!-- A small part is one object, and not one for each column and index. -->
        <min_bytes_for_full_part_storage>134217728</min_bytes_for_full_part_storage>
        <!-- In a new store, a partition that nothing is written to becomes one part: the best that weeks of merging could leave. -->
        <min_age_to_force_merge_seconds>{force_merge_after}</min_age_to_force_merge_seconds>
        <min_age_to_force_merge_on_partition_only>1</min_age_to_force_merge_on_partition_only>
        <!-- Or a fast load would leave several times its size behind, for eight minutes. -->
        <old_parts_lifetime>5</old_parts_lifetime>
        <cleanup_delay_period>5</cleanup_delay_period>
        <max_cleanup_delay_period>10</max_cleanup_delay_period>
        <!-- Marks and primary keys are in memory before the first query. -->
        <prewarm_mark_cache>1</prewarm_mark_cache>
        <prewarm_primary_key_cache>1</prewarm_primary_key_cache>
    </merge_tree>
</clickhouse>
