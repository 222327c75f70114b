//! Our own operators as protobuf. `datafusion-proto` encodes the rest of a plan.

use std::{fmt, sync::Arc};

use arrow::datatypes::{Schema, SchemaRef};
use bytes::Bytes;
use datafusion::{
    common::{DataFusionError, Result, internal_datafusion_err, internal_err},
    execution::TaskContext,
    physical_expr::PhysicalExpr,
    physical_plan::ExecutionPlan,
};
use datafusion_proto::{
    physical_plan::{
        PhysicalExtensionCodec, PhysicalPlanDecodeContext, PhysicalProtoConverterExtension,
    },
    protobuf,
};
use prost::Message;
use stratum_dialect::{ForgetExec, Replay, ReplayExec};
use stratum_plan::{ScanRequest, TimeCuts};
use stratum_wire::message;

use crate::{
    Host,
    leaf::{Leaf, Slicing},
    split::{Remainder, Split},
};

/// The leaves that it decodes read from `host`.
#[derive(Clone)]
pub(super) struct Codec {
    pub host: Arc<dyn Host>,
    pub cores: usize,
}

/// A [`Leaf`]. Its schemas and expressions are in DataFusion's own encoding.
struct EncodedLeaf {
    request: Bytes,
    schema: Bytes,
    /// The schema of the scan's batches.
    input: Bytes,
    filters: Vec<Bytes>,
    outputs: Vec<Bytes>,
    rows: u64,
    /// 0 if it is not sliced.
    partitions: usize,
    cuts: Vec<i64>,
}
message!(EncodedLeaf {
    1 request, 2 schema, 3 input, 4 filters, 5 outputs, 6 rows, 7 partitions, 8 cuts,
});

impl PhysicalExtensionCodec for Codec {
    fn try_encode(
        &self,
        step: Arc<dyn ExecutionPlan>,
        bytes: &mut Vec<u8>,
        converter: &dyn PhysicalProtoConverterExtension,
    ) -> Result<()> {
        // These are all in their input and their name.
        if step.is::<ForgetExec>() || step.name() == "RunOnceExec" {
            bytes.extend(step.name().bytes());
            return Ok(());
        }
        let Some(leaf) = step.downcast_ref::<Leaf>() else {
            return internal_err!("{} has no encoding", step.name());
        };
        let schema = |it: &Schema| -> Result<Bytes> {
            Ok(protobuf::Schema::try_from(it)?.encode_to_vec().into())
        };
        let expressions = |all: &[Arc<dyn PhysicalExpr>]| -> Result<Vec<Bytes>> {
            let encoded = all
                .iter()
                .map(|it| converter.physical_expr_to_proto(it, self));
            encoded.map(|it| Ok(it?.encode_to_vec().into())).collect()
        };
        let (Split { request, remainder }, slicing) = (&leaf.split, leaf.slicing.as_ref());
        bytes.extend(stratum_wire::encode(&EncodedLeaf {
            request: request.encode().into(),
            schema: schema(&step.schema())?,
            input: schema(&remainder.input)?,
            filters: expressions(&remainder.filters)?,
            outputs: expressions(&remainder.outputs)?,
            rows: leaf.rows,
            partitions: slicing.map_or(0, |it| it.partitions),
            cuts: slicing.map(|it| it.cuts.0.clone()).unwrap_or_default(),
        }));
        Ok(())
    }

    fn try_decode(
        &self,
        bytes: &[u8],
        inputs: &[Arc<dyn ExecutionPlan>],
        task: &TaskContext,
        converter: &dyn PhysicalProtoConverterExtension,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        if let [input] = inputs {
            return Ok(match bytes {
                b"RunOnceExec" => ReplayExec::over(input.clone(), Replay::Never),
                _ => ForgetExec::over(input.clone()),
            });
        }
        let leaf: EncodedLeaf = stratum_wire::decode(bytes).map_err(unreadable)?;
        let schema = |bytes: Bytes| -> Result<SchemaRef> {
            let schema = protobuf::Schema::decode(bytes).map_err(unreadable)?;
            Ok(Arc::new(Schema::try_from(&schema)?))
        };
        let (input, context) = (
            schema(leaf.input)?,
            PhysicalPlanDecodeContext::new(task, self),
        );
        let expressions = |all: Vec<Bytes>| -> Result<Vec<_>> {
            let decode = |bytes| {
                let node = protobuf::PhysicalExprNode::decode(bytes).map_err(unreadable)?;
                converter.proto_to_physical_expr(&node, &input, &context)
            };
            all.into_iter().map(decode).collect()
        };
        let split = Split {
            request: ScanRequest::decode(&leaf.request).map_err(unreadable)?,
            remainder: Arc::new(Remainder {
                filters: expressions(leaf.filters)?,
                outputs: expressions(leaf.outputs)?,
                input,
            }),
        };
        let slicing = (leaf.partitions > 0).then_some(Slicing {
            partitions: leaf.partitions,
            cuts: TimeCuts(leaf.cuts),
        });
        let (host, schema) = (self.host.clone(), schema(leaf.schema)?);
        let whole = Leaf::new(host, self.cores, schema, split, None, leaf.rows);
        Ok(Arc::new(whole.sliced(slicing)))
    }
}

fn unreadable(error: impl fmt::Display) -> DataFusionError {
    internal_datafusion_err!("a task's plan cannot be read: {error}")
}

impl fmt::Debug for Codec {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("Codec")
    }
}
